#!/bin/sh
# As the parser, runs the file's second line. As tesseract, hangs on the image "hang", and
# recognizes the word "lease" in any other.
case $2 in
*Execute*)
    [ "$(cat)" = hang ] && exec sleep 600
    printf '1\t1\t0\t0\t0\t0\t0\t0\t99\t99\t-1\t\n5\t1\t1\t1\t1\t1\t0\t0\t50\t20\t96\tlease\n'
    ;;
*) eval "$(tail -n 1)" ;;
esac
