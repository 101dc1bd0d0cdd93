#: debian = ["bowtie2", "samtools", "bcftools"]
#: inputs = ["invent.py"]
#: mask = ['\d\d:\d\d:\d\d$', 'Date=.*']
python3 invent.py genome 1000000 >genome.fa
bowtie2-build genome.fa index
python3 invent.py reads 1000000 120000 150 | gzip -1 >reads.fq.gz
bowtie2 -x index -U reads.fq.gz | samtools sort -o /tmp/sorted.bam
bcftools mpileup -f genome.fa /tmp/sorted.bam 2>pileup.log | bcftools call -mv >calls.vcf
