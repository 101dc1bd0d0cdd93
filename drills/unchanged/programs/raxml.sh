#: debian = ["raxml"]
#: inputs = ["invent.py"]
#: cores = 2
#: mask = ['^[\d.]+(?= -)', '(?i)time:? [\d.]+( secs.*)?']
python3 invent.py fasta 60 1500 >genes.fa
raxmlHPC -T 2 -m GTRGAMMA -p 1 -s genes.fa -n run
