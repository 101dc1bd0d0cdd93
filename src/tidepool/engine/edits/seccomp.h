static int filter_count(int pid)
{
	char line[256];
	int n = -1;
	FILE *f;

	sprintf(line, "/proc/%d/status", pid);
	for (f = fopen(line, "r"); f && fgets(line, sizeof(line), f);)
		sscanf(line, "Seccomp_filters: %d", &n);
	if (f)
		fclose(f);
	return n;
}
