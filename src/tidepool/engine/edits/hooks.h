/* Tells the sandbox's process 1 of each stage, over stdin, and waits for its word. A script would cost a fork. */
int tell_process_1(const char *stage)
{
	char answer = 0;

	if (!getenv("TIDEPOOL_HOOKS"))
		return 0;
	if (TEMP_FAILURE_RETRY(write(0, stage, strlen(stage))) < 0 || TEMP_FAILURE_RETRY(read(0, &answer, 1)) < 0)
		return -1;
	return answer == 'y' ? 0 : -1;
}
