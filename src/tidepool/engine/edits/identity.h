/* Process 1 traces a thread for a moment, to send it into the shim. It may just have let go. */
static bool may_be_held_by_init(int pid)
{
	char line[256], state = 'Z';
	int tracer = 0;
	FILE *status;

	snprintf(line, sizeof(line), "/proc/%d/status", pid);
	if (!(status = fopen(line, "r")))
		return false;
	while (fgets(line, sizeof(line), status) && sscanf(line, "TracerPid: %d", &tracer) != 1)
		sscanf(line, "State: %c", &state);
	fclose(status);
	snprintf(line, sizeof(line), "/proc/1/task/%d", tracer);
	return state != 'Z' && state != 'X' && (!tracer || !access(line, F_OK));
}
