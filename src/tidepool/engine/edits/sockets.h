static bool has_no_tcp(const char *counts)
{
	FILE *file = fopen_proc(PROC_SELF, "net/%s", counts);
	char line[256];
	int in_use = -1;

	while (file && fgets(line, sizeof(line), file) && sscanf(line, "TCP%*[6:] inuse %d", &in_use) != 1) {}
	if (file)
		fclose(file);
	return !in_use;
}
