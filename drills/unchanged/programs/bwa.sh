#: debian = ["bwa", "samtools"]
#: inputs = ["invent.py"]
#: mask = ['[\d.]+ (CPU |real )?sec']
python3 invent.py genome 5000000 >genome.fa
bwa index genome.fa
python3 invent.py reads 5000000 150000 150 >reads.fq
bwa mem genome.fa reads.fq | samtools sort -o sorted.bam
samtools flagstat sorted.bam
