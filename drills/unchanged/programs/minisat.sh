#: debian = ["minisat"]
#: inputs = ["invent.py"]
#: mask = ['\(\d+ /sec\)', '(time|Memory used) *:.*']
python3 invent.py cnf 290 1280 >formula.cnf
minisat formula.cnf answer || echo "exit $?"
