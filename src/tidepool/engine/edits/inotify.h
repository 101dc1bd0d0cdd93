/* Part of fsnotify.c. Finds the file of a watch, which the kernel gives only as a device, an inode and a handle. */
#include <dirent.h>
#include <glob.h>
#include <mntent.h>
#include <search.h>
#include "fdstore.h"

static const char *jobs_folders[] = { "/work/", "/tmp/", "/dev/shm/", "/var/tmp/" };
static struct { unsigned device; ino_t inode; FhEntry *handle; char *path; } watched;

/* A job with a `workdir` has this link to it, with a trailing slash. */
static void learn_workdir(void)
{
	static char path[PATH_MAX];

	if (readlink("/run/tidepool-files/work", path, sizeof(path) - 1) > 0)
		jobs_folders[0] = path;
}

/* On btrfs `stat` shows another device, and subvolumes repeat inodes. So a watch of our own is compared. */
static bool has_same_watch(const char *path, int flags)
{
	InotifyFileEntry ours = INOTIFY_FILE_ENTRY__INIT;
	int queue = inotify_init();
	bool is_same = inotify_add_watch(queue, path, IN_ATTRIB | flags) >= 0 &&
		       !parse_fdinfo(queue, FD_TYPES__INOTIFY, &ours) && ours.n_wd == 1 &&
		       ours.wd[0]->s_dev == watched.device &&
		       !memcmp(ours.wd[0]->f_handle->handle, watched.handle->handle, watched.handle->bytes);

	close(queue);
	return is_same;
}

static bool is_watched(const char *path, const struct stat *its, int flags)
{
	return its->st_ino == watched.inode && (its->st_dev == kdev_to_odev(watched.device) || has_same_watch(path, flags));
}

static int by_text(const void *one, const void *other)
{
	return strcmp(one, other);
}

/* A look at one would be taken for the job's. See WIRE in model/job_paths.py. */
static void *find_wires(void)
{
	FILE *mounts = setmntent("/proc/self/mounts", "r");
	static char line[4 * PATH_MAX];
	struct mntent mount;
	void *wires = NULL;

	while (mounts && getmntent_r(mounts, &mount, line, sizeof(line)))
		if (!strcmp(mount.mnt_fsname, "tidepool-wire"))
			tsearch(strdup(mount.mnt_dir), &wires, by_text);
	endmntent(mounts);
	return wires;
}

/* `path` has room for PATH_MAX bytes. */
static bool search(char *path, void *wires)
{
	size_t end = strlen(path);
	bool is_found = false;
	struct dirent **names;
	struct stat its;
	int count;

	if (tfind(path, &wires, by_text) || lstat(path, &its))
		return false;
	if (is_watched(path, &its, IN_DONT_FOLLOW))
		return (watched.path = xstrdup(path));
	if (!S_ISDIR(its.st_mode) || (count = scandir(path, &names, NULL, NULL)) < 0)
		return false;
	for (int at = 0; at < count; free(names[at++])) {
		const char *name = names[at]->d_name;

		if (!is_found && strcmp(name, ".") && strcmp(name, ".."))
			is_found = snprintf(path + end, PATH_MAX - end, "/%s", name) < PATH_MAX - end && search(path, wires);
	}
	free(names);
	return is_found;
}

/* A restore finds such a file among the deleted ones that it makes again, and so needs no path. */
static bool is_deleted_and_held(void)
{
	bool is_held = false;
	glob_t links = {};

	glob("/proc/[0-9]*/{fd/*,cwd,exe}", GLOB_BRACE | GLOB_NOSORT, NULL, &links);
	for (size_t at = 0; !is_held && at < links.gl_pathc; at++) {
		char *link = links.gl_pathv[at], former[PATH_MAX] = {};
		struct stat its;

		if (stat(link, &its) || its.st_nlink || !is_watched(link, &its, 0) || readlink(link, former, PATH_MAX - 1) < 0)
			continue;
		for (int i = 0; i < ARRAY_SIZE(jobs_folders); i++)
			is_held |= !strncmp(former, jobs_folders[i], strlen(jobs_folders[i]));
	}
	globfree(&links);
	return is_held;
}

static int find_watched(unsigned device, ino_t inode, FhEntry *handle)
{
	static void *wires;
	char path[PATH_MAX];

	wires = wires ?: find_wires();
	watched.device = device, watched.inode = inode, watched.handle = handle;
	learn_workdir();
	for (int i = 0; i < ARRAY_SIZE(jobs_folders); i++) {
		snprintf(path, sizeof(path), "%.*s", (int)strlen(jobs_folders[i]) - 1, jobs_folders[i]);
		if (search(path, wires))
			return handle->path = watched.path, 0;
	}
	if (is_deleted_and_held())
		return 0;
	pr_err("A watched file has no name in the job's folders\n");
	return -1;
}
