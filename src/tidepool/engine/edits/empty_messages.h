/* Part of sk-queue.c. Process 1 lists how many bytes come before each empty message: see init/datagrams.py. */
static char *list_of_empty_ones(unsigned long inode)
{
	static char name[32];

	return sprintf(name, "empty-%lu", inode), name;
}

bool has_empty_messages(unsigned long inode)
{
	return !access(list_of_empty_ones(inode), F_OK);
}

static int dump_empty_messages(int socket, int id, int *done)
{
	SkPacketEntry empty = SK_PACKET_ENTRY__INIT;
	int list, copied, place, failed = 0;
	struct stat its;

	if (fstat(socket, &its) || getsockopt(socket, SOL_SOCKET, SO_PEEK_OFF, &copied, &(socklen_t){ sizeof(copied) }))
		return -1;
	if ((list = open(list_of_empty_ones(its.st_ino), O_RDONLY)) < 0)
		return -(errno != ENOENT);
	for (empty.id_for = id; !failed && pread(list, &place, sizeof(place), *done * sizeof(place)) > 0 && place == copied; ++*done)
		failed = pb_write_one(img_from_set(glob_imgset, CR_FD_SK_QUEUES), &empty, PB_SK_QUEUES);
	return close(list) ?: failed;
}
