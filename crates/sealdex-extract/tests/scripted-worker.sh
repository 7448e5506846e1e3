#!/bin/sh
# An extraction worker that runs the second line of its input.
read -r _
read -r command
eval "$command"
