/* Only real root can open a mapped file that has neither a name nor a descriptor. So while the job is held, a process
 * that maps one gets a *window*: one more mapping, of all that it could ever reach of that file. See windows_code.h. */
#pragma once
#include <sys/stat.h>

struct vm_area_list;
struct vma_area;
struct closed_file {
	struct closed_file *next;
	unsigned long dev, ino;
	struct stat shown; /* to CRIU */
	int stand_in;	   /* a memfd */
	char kind;	   /* the job's on a 'd'isk, in a 't'mpfs or as a 'm'emfd, or else the 'h'ost's */
	char *path;
	unsigned long reached; /* the lowest offset that has a window */
};

extern struct closed_file *closed_file(dev_t dev, ino_t ino, char kind, const char *path);
extern struct closed_file *closed_file_shown_as(dev_t dev, ino_t ino);
extern int stand_in_for(struct closed_file *file, struct vma_area *area, int *fd);
extern int open_windows(int pid, struct vm_area_list *vmas);
extern void close_windows(void);
extern unsigned long place_for_code(struct vm_area_list *vmas, unsigned long aside);
extern int call_in(int pid, unsigned long code, int number, const long *arguments, long *result);
