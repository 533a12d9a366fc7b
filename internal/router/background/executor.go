package background

// Executor runs the cryptography of large batches. The functions of this package document its methods.
type Executor interface {
	Run(work func())
	AcquireSlot(priority Priority)
	ReleaseSlot()
}

var executor Executor = threadExecutor{}

// Install replaces the executor of the process. A main function may call it before it starts a router.
func Install(replacement Executor) { executor = replacement }

// threadExecutor uses threads of low priority.
type threadExecutor struct{}

func (threadExecutor) AcquireSlot(priority Priority) { slots.acquire(priority) }

func (threadExecutor) ReleaseSlot() { slots.release() }
