#: debian = ["iqtree"]
#: inputs = ["invent.py"]
#: ignore = ["*.gz"]  # its own restart files, with times
#: mask = ['^(Host|Time|Date and [Tt]ime):.*', '(?i)(CPU|wall.clock) time.*', 'Time: .*', '[\d.e-]+ (seconds|secs?)( using [\d.e+]+% CPU)?']
python3 invent.py fasta 60 2500 >genes.fa
iqtree2 -s genes.fa -seed 1
