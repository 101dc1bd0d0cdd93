#: debian = ["minisat"]
#: inputs = ["invent.py"]
#: mask = ['\(\d+ /sec\)', '(time|Memory used) *:.*']
python3 invent.py cnf 310 1370 >formula.cnf
minisat formula.cnf answer || echo "exit $?"
