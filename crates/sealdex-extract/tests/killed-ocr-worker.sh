#!/bin/sh
# A worker that finds one scan as a parser, and is terminated as tesseract.
case "$2" in
*'"Parse"'*) echo '{"Image":{"location":"","role":"Scan","is_last_pass":true,"bytes":""}}' ;;
*) kill -TERM $$ ;;
esac
