#!/bin/bash
# For Slurm. In this folder, run: tidepool convert greet.sbatch >job.toml
#SBATCH --job-name=greet
#SBATCH --partition=short
#SBATCH --time=1:30:00
#SBATCH --mem=256M
#SBATCH --array=1-2

echo "Hello, $(sed -n "${SLURM_ARRAY_TASK_ID}p" places.txt) from job $((SLURM_ARRAY_TASK_ID - 1))"
