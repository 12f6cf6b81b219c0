package sched

// Work runs a job beside the loop, and then done inside it. The job may be slow or use a disk,
// and shares nothing with the loop. Done may be called before Work returns.
type Work func(job, done func())

// AtOnce is the Work of a host in which jobs take no time.
func AtOnce(job, done func()) {
	job()
	done()
}
