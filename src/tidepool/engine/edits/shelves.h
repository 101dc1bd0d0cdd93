/* Part of fdstore.c. One socket's queue holds a few hundred files, so later ones go into sockets that it holds. */
#define ON_A_SHELF 200

/* The socket for that file, which the caller closes. The store's lock is held. */
static int shelf_for(int store, int id, bool is_new)
{
	struct sockaddr_un name = { AF_UNIX };
	int place = ON_A_SHELF - 1 + id / ON_A_SHELF, shelf;

	if (id < ON_A_SHELF)
		return dup(store);
	if (!is_new || id % ON_A_SHELF)
		return setsockopt(store, SOL_SOCKET, SO_PEEK_OFF, &place, sizeof(place)) || __recv_fds(store, &shelf, 1, NULL, 0, MSG_PEEK) < 0 ? -1 : shelf;
	sprintf(name.sun_path + 1, "tidepool-shelf-%d", place);
	shelf = socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0);
	if (bind(shelf, (void *)&name, sizeof(name)) || connect(shelf, (void *)&name, sizeof(name)) ||
	    sk_setbufs(shelf, (uint32_t[]){ 1 << 20, 1 << 20 }) || send_fd(store, NULL, 0, shelf))
		close_safe(&shelf);
	return shelf;
}
