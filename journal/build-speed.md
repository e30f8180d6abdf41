# The time of a build

A build for 400 firms of legal texts took 11 to 14 s, on 2 of 8 cores. The figures follow with the last change.
