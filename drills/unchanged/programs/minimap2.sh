#: debian = ["minimap2"]
#: inputs = ["invent.py"]
#: cores = 3
#: mask = ['::[\d.]+\*[\d.]+', 'Real time.*']
python3 invent.py genome 5000000 >genome.fa
python3 invent.py reads 5000000 4000 8000 >reads.fq
minimap2 -c genome.fa reads.fq reads.fq reads.fq reads.fq reads.fq >alignments.paf
