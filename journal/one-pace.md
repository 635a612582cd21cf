# One pace for a lost site, and standbys that have read ahead

## The problem

## Two faults
