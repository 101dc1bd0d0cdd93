/* A regular file or a folder on a read-only mount is the host's. See drivers/snapshot/host_files.py. */
#include <sys/statvfs.h>
#include "memfd.h"
#include "tidepool/windows.h"

#define HOST_FILES_USED "host-files.used"		 /* in the image: a dump writes it for the agent */
#define HOST_FILES_PLAN "/run/tidepool/host/plan"	 /* the agent writes it for a restore */
#define GONE_FOLDER	"/run/tidepool/host/gone"	 /* empty, in place of one that an update removed */
#define HOSTS_FOLDER	(S_IFDIR | 1 << 20)		 /* as a mode in the image */
#define DELETED		" (deleted)"
#define SYSFS_TYPE	0x62656572

struct host_file {
	struct host_file *next;
	unsigned long dev, ino, ctime;
	bool is_whole;
	int fd;
	u32 id;
	char *path;
};
static struct host_file *host_files;

/* Its descriptor stays open until the dump ends, so that the agent can take it. */
static struct host_file *host_file_of(dev_t dev, ino_t ino, bool is_whole, bool may_add)
{
	struct host_file *file;

	for (file = host_files; file; file = file->next)
		if (file->dev == dev && file->ino == ino && file->is_whole == is_whole)
			return file;
	if (!may_add || !(file = xmalloc(sizeof(*file))))
		return NULL;
	*file = (struct host_file){ .next = host_files, .dev = dev, .ino = ino, .is_whole = is_whole, .fd = -1 };
	return host_files = file;
}

static bool cut_deleted(char *path)
{
	long kept = strlen(path) - strlen(DELETED);

	if (kept <= 0 || strcmp(path + kept, DELETED) || !access(path, F_OK)) /* it may be so named */
		return false;
	path[kept] = 0;
	return true;
}

static bool is_hosts(const struct statfs *fs)
{
	return (fs->f_flags & ST_RDONLY) && fs->f_type != PROC_SUPER_MAGIC && fs->f_type != SYSFS_TYPE;
}

static bool was_hosts(const char *path)
{
	char folder[PATH_MAX], *slash;
	struct statfs fs;

	strcpy(folder, path);
	while ((slash = strrchr(folder, '/')) && slash != folder) {
		*slash = 0;
		if (!statfs(folder, &fs))
			return is_hosts(&fs);
	}
	return false;
}

/*
 * Only real root can open a mapped file that an update has replaced, so it is rebuilt from its mappings.
 * Returns 1 if this mapping is of no such file.
 */
int rebuild_host_file(const char *name, dev_t dev, ino_t ino, int map_files, struct vma_area *area, int *fd)
{
	char path[PATH_MAX];
	struct closed_file *closed;
	struct host_file *file;

	snprintf(path, sizeof(path), "%s", name);
	if (is_memfd(dev) || !cut_deleted(path) || !was_hosts(path))
		return 1;
	if (!(file = host_file_of(dev, ino, false, true)) || !(closed = closed_file(dev, ino, 'h', path)))
		return -1;
	file->fd = closed->stand_in, file->path = closed->path;
	return stand_in_for(closed, area, fd);
}

static int write_host_file(u32 id, char *path, const struct fd_parms *p)
{
	RegFileEntry file_entry = REG_FILE_ENTRY__INIT;
	FileEntry entry = FILE_ENTRY__INIT;

	file_entry.id = entry.id = id, entry.type = FD_TYPES__REG, entry.reg = &file_entry;
	file_entry.name = path, file_entry.flags = p->flags, file_entry.pos = p->pos;
	file_entry.has_mode = S_ISDIR(p->stat.st_mode), file_entry.mode = HOSTS_FOLDER;
	file_entry.fown = (void *)&p->fown;
	return pb_write_one(img_from_set(glob_imgset, CR_FD_FILES), &entry, PB_FILE);
}

/* Returns 1 if the file is not the host's. */
static int dump_host_file(int lfd, u32 id, char *path, const struct fd_parms *p)
{
	struct host_file *file = NULL;
	static int list = -1;
	struct statfs fs;

	if (!S_ISREG(p->stat.st_mode) && !S_ISDIR(p->stat.st_mode))
		return 1;
	if (fstatfs(lfd, &fs))
		return -1;
	if (S_ISDIR(p->stat.st_mode))
		return is_hosts(&fs) ? (cut_deleted(path), write_host_file(id, path, p)) : 1;
	if (is_hosts(&fs)) {
		if ((file = host_file_of(p->stat.st_dev, p->stat.st_ino, true, true)) && file->fd < 0)
			file->fd = open_proc(PROC_SELF, "fd/%d", lfd);
		cut_deleted(path);
	} else if ((file = host_file_of(p->stat.st_dev, p->stat.st_ino, false, false)))
		path = file->path;
	else
		return 1;
	if (list < 0)
		list = openat(get_service_fd(IMG_FD_OFF), HOST_FILES_USED, O_WRONLY | O_CREAT | O_TRUNC, 0600);
	if (!file || file->fd < 0 ||
	    dprintf(list, "%u %d %d %lu %lu %s%c", id, file->fd, file->is_whole, file->dev, file->ino, path, 0) < 0) {
		pr_err("The host's file %s cannot be carried\n", path);
		return -1;
	}
	return write_host_file(id, path, p);
}

static int read_host_files_plan(void)
{
	FILE *plan = fopen(HOST_FILES_PLAN, "r");
	struct host_file *file;
	char *record = NULL;
	size_t size = 0;
	int at;

	while (plan && getdelim(&record, &size, 0, plan) > 0) {
		if (!(file = xzalloc(sizeof(*file))) ||
		    sscanf(record, "%u %lu %lu %n", &file->id, &file->ino, &file->ctime, &at) != 3)
			return -1;
		file->path = record + at, file->next = host_files, host_files = file;
		record = NULL;
	}
	return plan ? !feof(plan) || fclose(plan) : errno != ENOENT;
}

static struct host_file *planned_host_file(u32 id)
{
	struct host_file *file = host_files;

	while (file && file->id != id)
		file = file->next;
	return file;
}

static int redirect_host_file(RegFileEntry *entry)
{
	struct host_file *file;

	if (!host_files && read_host_files_plan())
		return -1;
	if ((file = planned_host_file(entry->id)))
		entry->name = file->path;
	if (entry->has_mode && entry->mode == HOSTS_FOLDER) { /* here it may have another mode, or be a link */
		char *real = realpath(entry->name, NULL);
		struct stat st;

		entry->name = real && !stat(real, &st) && S_ISDIR(st.st_mode) ? real : GONE_FOLDER;
		entry->has_mode = false;
	}
	return 0;
}

/* An update may have come since the agent hashed it. */
static bool is_other_host_file(u32 id, int fd)
{
	struct host_file *file = planned_host_file(id);
	struct stat st;

	if (!file || (!fstat(fd, &st) && st.st_ino == file->ino &&
		      st.st_ctim.tv_sec * 1000000000UL + st.st_ctim.tv_nsec == file->ctime))
		return false;
	pr_err("The host's file %s changed during the restore\n", file->path);
	return true;
}
