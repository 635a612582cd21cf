# Coming back from a power cut
