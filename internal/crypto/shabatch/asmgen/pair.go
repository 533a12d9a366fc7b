package main

import (
	"fmt"

	x86 "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// stream holds the registers of one message. The SHA instructions keep the working variables in the orders ABEF and CDGH.
type stream struct {
	abef, cdgh reg.VecPhysical
	schedule   [4]reg.VecPhysical
}

// emitFeatureQuery generates hasSHAInstructions, which package cpu lacks.
func emitFeatureQuery() {
	const featureLeaf, shaBit = 7, 29
	x86.TEXT("hasSHAInstructions", x86.NOSPLIT, "func() bool")
	x86.Doc("hasSHAInstructions requires CPUID leaf 7, which every processor with AVX2 has.")
	x86.MOVL(operand.U32(featureLeaf), reg.EAX)
	x86.XORL(reg.ECX, reg.ECX)
	x86.CPUID()
	x86.SHRL(operand.U8(shaBit), reg.EBX)
	x86.ANDL(operand.U8(1), reg.EBX)
	x86.Store(reg.BL, x86.ReturnIndex(0))
	x86.RET()
}

// emitPair generates compressPair. The rounds of one message depend on each other, so those of a second fill the idle cycles.
func emitPair(roundConstants, byteSwap operand.Mem) {
	x86.TEXT("compressPair", x86.NOSPLIT, "func(digests *[2][32]byte, padded *[2][1024]byte, blockCounts *[2]uint32)")
	x86.Pragma("noescape")
	x86.Doc("compressPair is compressLanes for two messages, with the SHA instructions.")
	orderedState := declareConstants("orderedState", 8, func(i int) int { return computeRootFraction([]int{5, 4, 1, 0, 7, 6, 3, 2}[i], 2) })
	streams := [2]stream{
		{reg.X1, reg.X2, [4]reg.VecPhysical{reg.X3, reg.X4, reg.X5, reg.X6}},
		{reg.X7, reg.X8, [4]reg.VecPhysical{reg.X9, reg.X10, reg.X11, reg.X12}},
	}
	temporary, swap := reg.X13, reg.X14
	saved := x86.AllocLocal(4 * 16)
	digests, padded, blockCounts := loadPointer("digests"), loadPointer("padded"), loadPointer("blockCounts")
	finishedCount := x86.GP32()
	x86.XORL(finishedCount, finishedCount)
	x86.VMOVDQU(byteSwap, swap)
	for _, s := range streams {
		x86.VMOVDQU(orderedState, s.abef)
		x86.VMOVDQU(orderedState.Offset(16), s.cdgh)
	}

	x86.Label("block")
	for i, s := range streams {
		x86.VMOVDQU(s.abef, saved.Offset(32*i))
		x86.VMOVDQU(s.cdgh, saved.Offset(32*i+16))
	}
	for quarter := range 16 {
		x86.Commentf("Rounds %d to %d", 4*quarter, 4*quarter+3)
		for i, s := range streams {
			words := s.schedule[quarter%4]
			if quarter < 4 {
				x86.VMOVDQU(padded.Offset(i*laneBytes+16*quarter), words)
				x86.VPSHUFB(swap, words, words)
			} else {
				x86.SHA256MSG1(s.schedule[(quarter+1)%4], words)
				x86.VPALIGNR(operand.U8(4), s.schedule[(quarter+2)%4], s.schedule[(quarter+3)%4], temporary)
				x86.VPADDD(temporary, words, words)
				x86.SHA256MSG2(s.schedule[(quarter+3)%4], words)
			}
			x86.VPADDD(roundConstants.Offset(16*quarter), words, reg.X0)
			x86.SHA256RNDS2(reg.X0, s.abef, s.cdgh)
			x86.VPSHUFD(operand.U8(0x0e), reg.X0, reg.X0)
			x86.SHA256RNDS2(reg.X0, s.cdgh, s.abef)
		}
	}
	x86.ADDQ(operand.U8(64), padded.Base)
	x86.INCL(finishedCount)
	for i, s := range streams {
		x86.VPADDD(saved.Offset(32*i), s.abef, s.abef)
		x86.VPADDD(saved.Offset(32*i+16), s.cdgh, s.cdgh)
		x86.Comment("Store the digest after the message's last block")
		x86.CMPL(finishedCount, blockCounts.Offset(4*i))
		x86.JNE(operand.LabelRef(fmt.Sprint("stored", i)))
		for half, interleave := range []func(...operand.Op){x86.VPUNPCKHQDQ, x86.VPUNPCKLQDQ} {
			interleave(s.cdgh, s.abef, temporary)
			x86.VPSHUFD(operand.U8(0xb1), temporary, temporary)
			x86.VPSHUFB(swap, temporary, temporary)
			x86.VMOVDQU(temporary, digests.Offset(32*i+16*half))
		}
		x86.Label(fmt.Sprint("stored", i))
	}
	for i := range streams {
		x86.CMPL(finishedCount, blockCounts.Offset(4*i))
		x86.JB(operand.LabelRef("block"))
	}
	x86.RET()
}
