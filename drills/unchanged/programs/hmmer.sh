#: debian = ["hmmer"]
#: inputs = ["invent.py"]
#: cores = 2
#: mask = ['^# (CPU time|Mc/sec).*']
python3 invent.py proteins 80 400 >proteins.fa
phmmer proteins.fa proteins.fa
