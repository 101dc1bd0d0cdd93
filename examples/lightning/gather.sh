#!/bin/sh
# Makes a venv with PyTorch and Lightning in software/, or in the folder given. It takes about 1 GB.
set -eu
cd "$(dirname "$0")"
/usr/bin/python3 -m venv "${1:-software}"
"${1:-software}/bin/pip" install torch==2.13.0 lightning==2.6.6 numpy
