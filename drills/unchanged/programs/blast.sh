#: debian = ["ncbi-blast+"]
#: inputs = ["invent.py"]
#: mask = ['current time.*', 'in [\d.]+ seconds']
python3 invent.py proteins 220 400 >proteins.fa
makeblastdb -in proteins.fa -dbtype prot -out /tmp/db
blastp -query proteins.fa -db /tmp/db -outfmt 6 >hits.tsv
