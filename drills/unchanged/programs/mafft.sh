#: debian = ["mafft"]
#: inputs = ["invent.py"]
python3 invent.py fasta 700 2500 >genes.fa
mafft genes.fa >aligned.fa
